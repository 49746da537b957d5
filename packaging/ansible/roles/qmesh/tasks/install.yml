---
- name: Install the package
  when: qmesh_package | length > 0
  block:
    - name: Copy the package
      ansible.builtin.copy:
        src: "{{ [qmesh_here, qmesh_package] | path_join }}"
        dest: /var/cache/qmesh.deb
        mode: "0644"
      register: qmesh_copied
    - name: Install it
      ansible.builtin.apt:
        deb: /var/cache/qmesh.deb
        allow_downgrade: true
      when: not (ansible_check_mode and qmesh_copied.changed) # A dry run has copied nothing.

- name: Install the binary
  when: qmesh_binary | length > 0
  block:
    - name: Make the user
      ansible.builtin.user:
        name: "{{ qmesh_user }}"
        system: true
        create_home: false
    - name: Make the folder, which agents may enter but not list
      ansible.builtin.file:
        path: "{{ qmesh_dir }}"
        state: directory
        owner: "{{ qmesh_user }}"
        mode: "0751"
    - name: Copy the binary
      ansible.builtin.copy:
        src: "{{ [qmesh_here, qmesh_binary] | path_join }}"
        dest: "{{ qmesh_command }}"
        mode: "0755"
