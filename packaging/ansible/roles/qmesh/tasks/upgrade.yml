---
- name: Install, which restarts the package's services
  ansible.builtin.import_tasks: install.yml

- name: Stop the old binary
  ansible.builtin.command:
    argv: [start-stop-daemon, --stop, --oknodo, --retry, "30", --user, "{{ qmesh_user }}", --pidfile, "{{ qmesh_dir }}/qmesh.pid"]
  when: qmesh_binary | length > 0
  changed_when: true

- name: Start the new one
  ansible.builtin.import_tasks: start.yml

- name: Wait for a host that could vote before
  when: qmesh_status.rc == 0
  block:
    - name: Check
      ansible.builtin.import_tasks: check.yml
  rescue:
    - name: Leave the other hosts as they are
      ansible.builtin.fail:
        msg: >-
          {{ inventory_hostname }} cannot vote on the new build, so no further host is upgraded.
          If the changelog says that old and new hosts refuse each other, run this again with -e qmesh_at_once=100%.
          {{ qmesh_ready.stdout_lines[:1] | join }} {{ qmesh_ready.stderr }}
