---
- name: Give the host the manifests that it lacks
  vars:
    qmesh_held: "{{ (qmesh_status.stdout | from_json).manifest if qmesh_running else 0 }}"
    qmesh_new: "{{ qmesh_manifests[qmesh_held | int :] }}"
    qmesh_copies: "{{ qmesh_new | map('basename') | map('regex_replace', '^', qmesh_dir + '/incoming/') | list }}"
  when: qmesh_new | length > 0
  block:
    - name: Copy them
      ansible.builtin.copy:
        src: "{{ item }}"
        dest: "{{ qmesh_dir }}/incoming/"
        mode: "0644"
        directory_mode: "0755"
      loop: "{{ qmesh_new }}"
    - name: Install them on a stopped host
      ansible.builtin.command:
        argv: "{{ qmesh_run + ['manifest', 'install'] + qmesh_copies }}"
      when: not qmesh_running
      changed_when: true
    - name: Publish them to a running host
      ansible.builtin.command:
        argv: "{{ qmesh_run + ['manifest', 'publish', item] + qmesh_readmit | map('regex_replace', '^', '--readmit=') | list }}"
      loop: "{{ qmesh_copies if qmesh_running else [] }}"
      # A host that takes up a new key restarts, perhaps before it has answered.
      register: qmesh_published
      until: qmesh_published.rc == 0 or 'does not answer' not in qmesh_published.stderr
      retries: 15
      delay: 2
      changed_when: true
    - name: Remove the copies
      ansible.builtin.file:
        path: "{{ qmesh_dir }}/incoming"
        state: absent
